commands:
  reboot_thrashing:
    argv: [/usr/bin/ssh, "{target}", sudo, shutdown, -r, "+1"]
