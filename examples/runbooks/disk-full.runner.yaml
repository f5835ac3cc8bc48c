commands:
  clean_disk:
    # ssh hands its arguments to the host's shell. Hence the inner quotes, and a strict `allow`.
    argv: [/usr/bin/ssh, "{target}", sudo, find, "{params.mount}", -xdev, -type, f, -name, "'*.log.*.gz'", -delete]
    allow: ["params.mount=~/var|/var/log"]
