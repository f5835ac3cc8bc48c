commands:
  restart_time_service:
    argv: [/usr/bin/ssh, "{target}", sudo, systemctl, restart, systemd-timesyncd.service]
