# Bug 540: `output_tokens_max` did nothing on Ollama

Found by a model-run tester, by reading Ollama's source and issues.

**Cause.** The limit was sent only as `max_completion_tokens`. Ollama reads only `max_tokens`.

**Fix.** Both are sent. OpenAI refuses that with a 400 that names `max_tokens` (langchain-ai/langgraph, issue 5943), so on such an answer the call is
made again without it, and the model remembers. A setting was rejected, since its default would be wrong for one of the two.

**Tests.** `test_real_servers` demands that the real Ollama and llama.cpp stop at 16 tokens. `test_the_limit_on_tokens_has_both_names_until_a_provider_refuses_the_older`
has a mock for OpenAI, which was not called.

**Cost.** One refused request for each process and model, at a provider that is as strict as OpenAI.
