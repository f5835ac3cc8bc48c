commands:
  restart_kubelet:
    argv: [/usr/bin/ssh, -o, ConnectTimeout=10, "{target}", sudo, systemctl, restart, kubelet.service]
