#!/bin/sh
# Set GALEWATCH_CLUSTER, SLACK_URL (an incoming webhook) and PAGERDUTY_KEY (a routing key) first.
set -eu
galewatch settings set receiver.chat - <<END
{"type": "slack", "url": "$SLACK_URL", "gets": "notices"}
END
galewatch settings set receiver.failures - <<END
{"type": "pagerduty", "url": "${PAGERDUTY_URL:-https://events.pagerduty.com/v2/enqueue}",
 "routing_key": "$PAGERDUTY_KEY", "where": ["page=~failed|no_better"]}
END
