#!/bin/sh
# Set GALEWATCH_CLUSTER and SLACK_URL (an incoming webhook) first.
set -eu
galewatch mode reboot_thrashing approve --expires 1800
galewatch settings set receiver.approvals - <<END
{"type": "slack", "url": "$SLACK_URL", "where": ["page=approve"]}
END
# Whoever has this token can read, approve and decline, and do nothing else.
galewatch token create approvers --role approve --expires 90d
