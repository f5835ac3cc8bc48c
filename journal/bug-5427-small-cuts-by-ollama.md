# Bug 5427: a vote counted although Ollama had cut a little of its question

It is a part of bug 5016, and of 3029.

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** With a context of an unusual size, a cut of under a third looked like a thriftier tokenizer.

**Cause.** One count of tokens cannot show a cut, since the model's tokenizer is not known.

**Fix.** Two counts can. Every prompt that is cut has the same count, so the question is sent again with a few more tokens, for an answer of one. If the count stays, the vote is dropped.
That is done only for a server whose answers have Ollama's fingerprint, since others bill for the call and refuse what is too long. A question of under 512 tokens needs no second call.

On Ollama 0.24 with a context of 900, and a load average near 100:

| Words and signs | Tokens read | With padding | First call | Second call | Vote |
|---|---|---|---|---|---|
| 327 | 485 | Not asked | 8.6 s | | Counts |
| 467 | 703 | 711 | 20.4 s | 0.24 s | Counts |
| 607 | 900 | 900 | 22.0 s | 4.6 s | Dropped. It counted before. |

**Test.** `test_a_vote_on_a_question_that_the_server_has_cut_does_not_count` in `tests/models/test_models.py`, with a context of 4,000.

**Cost.** The second call, which Ollama's cache makes short for a whole question. It is not charged to the budget of tokens. A proxy that drops `system_fingerprint` leaves only the older checks.
