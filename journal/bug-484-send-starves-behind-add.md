# Bug 484: `send` did not return while another task kept adding, and its rejection could be lost

**Found by** a model-run tester of the clients, with no fault.

**How it showed.** One task called `add` every 2 ms. Another's `send` did not return in 5 s. Once it was cancelled, nobody heard that its batch had been rejected, and `flush` said that all was stored.

**Cause.** The background flusher kept the producer's turn for as long as the buffer was refilled. It left the outcome to a `send` that was waiting, and a cancelled one dropped it.

**Fix.** A turn is for one batch. `flush` waits only for what was given before it, and a cancelled `send` leaves its rejection for the next `add` or `flush`.

**Tests.** `test_a_call_returns_though_another_task_goes_on_adding` and `test_a_rejection_is_kept_if_its_send_is_cancelled_before_it_hears`.

**Cost.** One more lock for each batch of a backlog.
