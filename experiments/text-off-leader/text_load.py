"""Gives each of the benchmark's samples a `text` of random hexadecimal digits, which compresses to half."""

import numpy as np
import xxhash
from galewatch.fleet.feed import Feed

POOL = 1 << 18


def install(text_bytes):
    digits = np.random.default_rng(0).bytes(POOL * text_bytes // 2).hex().encode()
    texts = np.char.add(np.char.add(b',"text":"', np.frombuffer(digits, f"S{text_bytes}")), b'"}').tolist()
    plain = Feed.render

    def render(feed, *taken):
        body = plain(feed, *taken)
        lines = body.split(b"}\n")[:-1]
        first = xxhash.xxh32_intdigest(body) % (POOL - len(lines))
        endings = texts[first : first + len(lines)]
        return b"".join(
            [
                line + (b"}" if line[-1] == 34 else end) + b"\n"
                for line, end in zip(lines, endings, strict=True)
            ]
        )

    Feed.render = render
