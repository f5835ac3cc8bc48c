# Receivers: routing pages and notices

**Problem.** There was one pager, which got every page. No team could get only its own, no success reached a chat, and PagerDuty could be reached only through Alertmanager, which merged all pages into one incident (bug 538).

## Where a message is routed

| option | for | against |
|---|---|---|
| In each executor, from a listing | No new state in the gate | A page names only 20 of its targets, and may have thousands. Executors would need the inventory. Two could disagree about who is owed it |
| **In the arbiter, when it is raised** | It knows every source, and the log says who has taken what | The arbiter is the serial part. So with no receiver set it makes no labels at all |

A page's labels are worked out from its key and its sources, and not stored with each cause. So pages that 0.7.0 left standing are routed too, and thirty places that raise pages stayed as they were.
The price is a list of the keys that begin with several words, which a new such page must join.

My first plan let a new team's target only add its receiver to the standing page. But Alertmanager knows an alert by its labels, so that team would have got an alert labelled with the other team's name. The page is raised again instead, which costs the first team one more notification.

## PagerDuty

Alertmanager is told each minute that a page stands, and every machine sends the resolve. Both are wrong for PagerDuty, which knows only the key:
a repeat opens an incident again that a person has resolved, and a late resolve from one machine closes the incident that another has just opened.
So the gate counts a resolve as owed, one zone sends it, every retry waits for a fresh listing, and a machine sends one event at a time for a key. A resolve that hangs in the network while another zone takes over can still arrive late. PagerDuty's events have no order that would stop that, so its sender now [puts it right](what-receivers-have.md).

## Notices

| option | |
|---|---|
| A logged cursor for each receiver, over the history of ended actions | Nothing is ever dropped. But labels would be those of the time of sending, when the target may have left, and one notice that is always refused blocks the rest |
| **Rows that wait in the gate, up to 20,000** | Chosen. A storm at ten times ends about 18,000 actions. It costs nothing while no receiver gets notices |

Pages pass to the next zone when they are 5 s old. With a backlog for Slack, which takes about a message a second, all five zones would then send everything. So a zone sends notices only when nobody has delivered any for its turn's length.

## Clients

Slack's and PagerDuty's own libraries each wrap one POST. They would bring a second HTTP stack, without the redaction of secrets that `actuators/http.py` does, so neither is used.
The formats were checked against excerpts of PagerDuty's Events v2 reference and Slack's page on rate limits, and tested on mocks. Alertmanager is tested for real. Neither service itself was called.
