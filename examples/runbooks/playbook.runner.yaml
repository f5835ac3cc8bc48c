commands:
  grow_conntrack:
    argv: [/usr/bin/ansible-playbook, /etc/ansible/conntrack.yml, --limit, "{target}"]
    allow: ['target=~[\w.-]+', target!=all]  # --limit takes patterns too.
