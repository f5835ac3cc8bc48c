# A supervisor that never gives up, and holds the stop switch

## The problem

0.4.0 stopped a machine when one process failed three times in a minute, "so that somebody notices". A reasoner that raised
on one input ran on all five, and took the log and the stop switch down with it in 12 s. And the stop switch needed a token
and a valid certificate, while the agent needed neither: it goes on over connections that it made before they expired.

## Choices

These were reasoned through. Only the chosen column was built.

| question | chosen | what lost, and why |
|---|---|---|
| How does somebody notice? | A trouble, in the status and as a page. If the executor is what fails, the peers page for it | Exiting |
| Who serves the local stop? | The supervisor | The gateway and the executor may be the process that is failing. The log process dials the leader only when it must, which is too late once certificates have expired |
| How does it reach the log after expiry? | It keeps a connection open to every member | Relaxing the check on a network route |
| How is a machine with no quorum halted? | The supervisor ends the executor, until the log has the stop | A flag that the executor must read before each call is one more thing that a stuck executor gets wrong |
| Which socket? | An abstract one, with proof of the secret | A socket file has a path limit of 108 bytes, needs `--data` to be found, and makes `shutil.copytree` of the folder fail |
| Does a failed `stop` fall back on it? | No, it names it. A bundle has no token, and goes there at once | The failed request may yet take effect, and the local one has another key. Two stops could straddle a resume |

The test issues certificates that last 25 s, waits for them to expire, stops the agent locally, renews, and reads the stop
back from the log.
