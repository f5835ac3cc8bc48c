commands:
  fence:
    argv: [/usr/local/bin/power-cycle, "{target}"]  # Your own wrapper of ipmitool, or of your cloud's reset.
