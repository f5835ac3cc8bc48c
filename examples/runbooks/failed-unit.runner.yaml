commands:
  restart_unit:
    argv: [/usr/bin/ssh, "{target}", sudo, systemctl, restart, "{params.unit}"]
    # ssh hands its arguments to the host's shell, so allow only plain names.
    allow: ['params.unit=~app-[\w@.-]+']
