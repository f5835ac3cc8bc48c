commands:
  save_kernel_log:
    argv: [/usr/bin/ssh, "{target}", "sudo journalctl --dmesg --since=-10min >> oom-kills.log"]
