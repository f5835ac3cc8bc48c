commands:
  reboot:
    argv:
      - /bin/sh
      - -ec
      - |
        boot_id() { kubectl get node "$1" -o 'jsonpath={.status.nodeInfo.bootID}'; }
        before=$(boot_id "$1")
        kubectl drain "$1" --ignore-daemonsets --delete-emptydir-data
        ssh "$1" sudo shutdown -r +1
        until now=$(boot_id "$1") && [ "$now" != "$before" ]; do sleep 10; done
        kubectl uncordon "$1"
      - reboot
      - "{target}"
