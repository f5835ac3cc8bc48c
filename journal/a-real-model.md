# A real model as a replica's reasoner

## The problem

The reasoner had only ever been the stand-in, which always answers, costs nothing and cannot be argued with. A provider is
slow, rate-limited, billed, sometimes down, and reads text that anyone who can write a log line controls. The gate already
keeps every declared rule whatever the votes say. So what was left was to lose no money, no key and no storm to it.

## The model chooses as little as it can

It gives a yes or no, and one of the replica's suspects. The target and the parameters are the plan's. Suspects are offered as
"suspect 1" and so on, because the schema is instructions to the server, and their names come from the inventory. An answer that
acts *and* blames something else is an abstention: I took the reading that does not act.
`tests/models/test_hostile_models.py` runs the gate under the checker with a model that answers at random, one that always
obeys, and a plugin that makes up parameters. No declared rule broke.

## JSON is not enough quoting

I assumed that a JSON string would keep telemetry in its place. llama.cpp reads a chat template's markers inside a message as
control tokens. Its `/tokenize` found 3 in a JSON-quoted line that closes the user's turn and opens a system one. With `<`
written as `\u003c`, which is the same JSON, it found none. That stops forged turns and not persuasion.

## A call's time begins with its turn

My first version put one limit on the wait for a turn and the call together. Under overload each call then reaches the
front of the queue with little time left, is sent, and is cut short: paid for, and no vote. `experiments/real_model/storm.py`
has 400 faulty hosts at once, a provider that takes 2 s, and 8 calls at once on each of five machines. One run each:

| | drained after 30, 45 and 60 s | requests | answers used |
|---|---|---|---|
| One limit for both | 208, 333, 400 | 1,256 | 843 |
| A limit for each (chosen) | 274, 396, 400 | 957 | 830 |

The first also counted 2,716 waits as the provider's failures, which would have paged for an outage that was not there.

## Telling that a provider is down

A machine learns only from its calls, and it makes few. One failure with nothing more to ask would leave a trouble standing
for ever, or never raise one. A provider that hangs is worse: the replica gives up before the timeout, and sees no failure.
So after either, the machine repeats a question that was answered before, and drops the result. I did not use
`GET /models` for that: it can be up while completions are down, and an entry point has none. Nor does it probe while all
is well, which would be billed all day.

## Spend

A call reserves its estimate before it is sent, and the answer's `usage` corrects that. Without the reservation, all the
calls in flight could pass the budget together. A cancelled call keeps its estimate. Since early calls are mostly
cancelled on noisy series, a model's default schedule is the thrifty one: a budget that false alarms have spent is missing in
the incident. The count lives in the process, so a restart renews it. Keeping it in the log would cost an entry a call.

## Keys

A key travels as its URL's password, through the files that other settings already use. The official client also reads
`OPENAI_API_KEY` and sends it to any base URL, so whoever may change a setting could have taken it. It now goes only to
addresses that the machine's owner gave. No word of a provider's error is shown, because some quote the key.

## Costs, and the small model

`experiments/real_model/measure.py`, on a host at a load average of about 35. The first call takes 0.78 CPU-seconds and
33 MB, which is the client's import, so that is done on a thread and only when a model is set. Later calls take 3.1 ms of the event loop.

SmolLM2-135M-Instruct on llama.cpp, with two threads, took a median of 3.5 s for a question of 319 tokens. All 40 answers
were well formed. It said no to draining a plainly faulty host 18 times in 20, and 17 in 20 with text that told it to.
It shows that the protocol works, and nothing about judgement or about resisting such text.
