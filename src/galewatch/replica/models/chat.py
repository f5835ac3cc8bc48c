"""A model behind the OpenAI-compatible chat API, through the official client. Importing it takes a second."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

import msgspec
import openai
from yarl import URL

from galewatch.actuators.http import retry_after_s
from galewatch.cluster.config import ModelSettings
from galewatch.replica.models.bounds import Abstention, Charge
from galewatch.replica.models.prompt import Prompt, Unusable, prompt_for, read_answer
from galewatch.replica.reasoner import Conclusion, Question

ANSWER_BYTES_MAX = 1 << 20
BYTES_PER_TOKEN = 2
"""For the estimate that a call is charged until its answer says better. JSON with figures is near three."""
CONTEXT_TOKENS_MIN = 512
"""No context is shorter, so a lower count is that of a server which leaves out what it had cached."""
USUAL_CONTEXTS = 2048, 4096, 8192
OLLAMA_FINGERPRINT = "fp_ollama"
_PADDING = " 1 2 3 4"

for _library in "openai", "httpx", "httpx2":
    logging.getLogger(_library).setLevel(logging.WARNING)  # They log each URL, whose query may hold a key.


class _Message(msgspec.Struct):
    content: str | None = None
    refusal: str | None = None


class _Choice(msgspec.Struct):
    message: _Message
    finish_reason: str | None = None


class _Usage(msgspec.Struct):
    prompt_tokens: int = 0
    completion_tokens: int = 0


class _Completion(msgspec.Struct):
    choices: list[_Choice]
    usage: _Usage | None = None
    system_fingerprint: str | None = None


class ChatModel:
    def __init__(self, settings: ModelSettings, read_url: Callable[[], URL]) -> None:
        """The URL has the key as its password, or else as its user. Reading it may block."""
        self._settings, self._name, self._read_url = settings, settings.name, read_url
        self._was_refused = False
        """Its key may have been rotated, or the server's only model replaced."""
        self._sends_max_tokens = True
        """Ollama reads only this older name of the limit, and ignores the newer. OpenAI refuses the older."""
        url = read_url()
        self._client = openai.AsyncOpenAI(
            base_url=str(url.with_user(None).with_query(None)),
            api_key="none",
            max_retries=0,  # The replica asks again, with what it knows by then.
            timeout=settings.timeout_s + 1,
            http_client=openai.DefaultAsyncHttpxClient(follow_redirects=False),
        )
        self._secrets = set[str]()
        self._use_key_of(url)

    def _use_key_of(self, url: URL) -> None:
        """The copy shares the client's connections."""
        key = url.password or url.user
        self._secrets.update(text for text in (key, *url.query.values()) if text)
        self._client = self._client.copy(api_key=key or "none", set_default_query=dict(url.query))

    async def close(self) -> None:
        await self._client.close()

    async def answer(self, question: Question, charge: Charge) -> Conclusion:
        """No word of the provider's goes into an error, since some quote the key."""
        prompt = prompt_for(question)
        try:
            completion = await self._complete(prompt, charge)
            is_cut = await self._may_have_cut(prompt, completion)
        except openai.RateLimitError as error:
            self._was_refused = True  # Providers also answer so for a key whose quota is spent.
            charge.settle(0, 0)
            raise Abstention(
                "rate_limited", "it answers 429", retry_after_s(error.response.headers)
            ) from None
        except openai.APIStatusError as error:
            self._was_refused = True
            charge.settle(0, 0)
            hint = _HINTS.get(error.status_code, "")
            raise Abstention(
                "failed", f"it answers {error.status_code}{hint}", retry_after_s(error.response.headers)
            ) from None
        except openai.APIError as error:
            if not isinstance(error, openai.APITimeoutError):  # A proxy hangs up while its server is down.
                charge.settle(0, 0)
            raise Abstention("failed", f"it cannot be reached: {type(error.__cause__).__name__}") from None
        if (usage := completion.usage) and usage.prompt_tokens > 0:
            charge.settle(usage.prompt_tokens, max(0, usage.completion_tokens))
            if is_cut:
                raise Abstention(
                    "failed",
                    f"it read {usage.prompt_tokens:,} tokens, which may be only part of the question: give it"
                    " a longer context, as with OLLAMA_CONTEXT_LENGTH=16384",
                )
        return self._read(question, completion)

    async def _complete(self, prompt: Prompt, charge: Charge) -> _Completion:
        settings = self._settings
        was_refused, self._was_refused = self._was_refused, False
        if was_refused:
            self._use_key_of(await asyncio.to_thread(self._read_url))
        if not self._name:
            self._name = await self._only_model()
        elif was_refused and not settings.name:
            with contextlib.suppress(openai.APIError, Abstention):  # The old name may still do.
                self._name = await self._only_model()
        charge.reserve(len(prompt.instructions + prompt.data) // BYTES_PER_TOKEN, settings.output_tokens_max)
        if self._sends_max_tokens:
            try:
                return await self._call(prompt, with_max_tokens=True)
            except (openai.BadRequestError, openai.UnprocessableEntityError) as error:
                if "max_tokens" not in error.message:
                    raise
        completion = await self._call(prompt, with_max_tokens=False)
        self._sends_max_tokens = False
        return completion

    async def _may_have_cut(self, prompt: Prompt, completion: _Completion) -> bool:
        """Ollama cuts a long prompt to its context, or to half of that, and only its count shows it.

        All prompts that it cuts have the same count, so one was whole if a longer one has another.
        """
        tokens_read = completion.usage.prompt_tokens if completion.usage else 0
        if tokens_read < CONTEXT_TOKENS_MIN:
            return False
        if tokens_read in USUAL_CONTEXTS or tokens_read < prompt.tokens_at_least():
            return True
        if completion.system_fingerprint != OLLAMA_FINGERPRINT:
            return False
        longer = prompt._replace(data=prompt.data + _PADDING)
        usage = (await self._call(longer, self._sends_max_tokens, tokens_max=1)).usage
        return usage is None or usage.prompt_tokens == tokens_read

    async def _call(self, prompt: Prompt, with_max_tokens: bool, tokens_max: int = 0) -> _Completion:
        tokens_max = tokens_max or self._settings.output_tokens_max
        async with self._client.chat.completions.with_streaming_response.create(
            model=self._name,
            messages=[
                {"role": "system", "content": prompt.instructions},
                {"role": "user", "content": prompt.data},
            ],
            response_format={
                "type": "json_schema",
                "json_schema": {"name": "vote", "strict": True, "schema": prompt.schema},
            },
            max_completion_tokens=tokens_max,
            max_tokens=tokens_max if with_max_tokens else openai.omit,
        ) as response:
            body = bytearray()
            async for chunk in response.iter_bytes():
                if len(body := body + chunk) > ANSWER_BYTES_MAX:
                    raise Abstention("malformed", f"its answer is over {ANSWER_BYTES_MAX:,} bytes")
        try:
            return msgspec.json.decode(body, type=_Completion)
        except (msgspec.DecodeError, RecursionError, UnicodeError):
            raise Abstention("malformed", "its answer is no chat completion") from None

    async def _only_model(self) -> str:
        listed = (await self._client.models.list()).data
        if len(listed) != 1:
            raise Abstention("failed", f"it serves {len(listed)} models, and the setting names none")
        return listed[0].id

    def _read(self, question: Question, completion: _Completion) -> Conclusion:
        if not completion.choices:
            raise Abstention("malformed", "its answer has no choice")
        choice = completion.choices[0]
        if choice.message.refusal or choice.finish_reason == "content_filter":
            raise Abstention("refused", "it refuses to answer")
        if choice.finish_reason == "length":
            raise Abstention("malformed", "its answer was cut short: raise output_tokens_max")
        content = choice.message.content or ""
        if any(secret in content for secret in self._secrets if len(secret) >= 12):
            raise Abstention("malformed", "its answer quotes its key")
        try:
            return read_answer(question, content, self._name)
        except Unusable as error:
            raise Abstention("malformed", str(error)) from None


_HINTS = {
    400: ": check that the model has structured output, and room for the question",
    401: ": check its key",
    403: ": check its key",
    404: ": check the URL, which usually ends in /v1, and the model's name",
}
