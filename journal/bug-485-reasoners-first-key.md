# 485. A reasoner kept its first key and its first model's name for good

Found by a model-run tester, on real processes with a mock server.

After the key was rotated in `DIR/secrets`, or the server's only model was replaced, every call got 401 or 404 until a restart. No need got a vote. That paged, but setting the reasoner again did not help.

**Cause.** `ChatModel` was given the key once, and looked the name up once.

**Fix.** After any refusal but 429, the next call reads the key again. If the setting names no model it also asks the server again, and keeps the old name unless there is exactly one.

**Tests.** `test_a_rotated_key_is_read_after_one_refusal` and `test_a_servers_only_model_is_looked_up_again_after_a_refusal`. The tester's script passes in both modes.

**Cost.** The calls that are in flight at the change are lost, and asked again. A refusal costs one read of a file, and at most one more request.
