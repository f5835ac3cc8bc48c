# The console

## The problem

The page shows text that any sender controls (ids, versions, reasons) beside a button that stops the fleet's
remediation. It has to work during an outage, from any one machine, with nothing fetched from elsewhere.

## Keeping text as text

| Option | Verdict |
|---|---|
| Templates with escaping, on the server or in the page | Rejected on paper. Safe until one call is forgotten. |
| A framework, copied into the repository | Rejected on paper. It is code that nobody here would read, for one page. [Reversed](console-for-on-call.md) once there were many. |
| **Elements built with `append`, under Trusted Types with no policy** | Chosen. A string can only become a text node, and a browser that knows Trusted Types throws if anyone later assigns to `innerHTML`. |

The token is sent as a header and kept in `sessionStorage`. With no cookie, another site cannot ride on a session.

## Polling

The page asks once a second, and rebuilds a panel only when its data has changed. A stream would be quicker by half a
second, which no person needs, and would need its own handling of a lost quorum. A failed poll dims the page and says
why: a stale page that looks live is the worst thing that it could show.

## What looking at it changed

The browser tests passed on their first run, and a screenshot under real load still showed three faults:

- The thresholds' labels stood at the right of the plot, which is exactly where the deciding samples are. They moved
  to a legend.
- "for, not a supporter" in a badge squeezed the summary beside it. The distinction moved to the line that opens the
  replica's lineage.
- Traces said "host_faulty is clear" above a vote to drain, which reads as a bug. Replicas start reasoning before the
  third sample, about what to do if it comes. The page now says so.
