commands:
  free_memory:
    argv: [/usr/bin/ssh, "{target}", sudo, systemctl, restart, batch-workers.service]
