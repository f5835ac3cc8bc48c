"""An OpenID Connect issuer on loopback, with the code flow and the device flow. It signs in one person.

Both flows require PKCE, and one poll of each device flow fails.
"""

import base64
import contextlib
import hashlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa


def new_key():
    return rsa.generate_private_key(65537, 2048)


class Issuer:
    def __init__(self, url):
        self.url, self.key, self.key_id, self.is_up = url, new_key(), "first", True
        self.person = {"email": "pia+oncall@example.com", "groups": ["pay"]}
        self.algorithms = ["RS256"]
        self._polls, self._authorized = 0, {}

    def sign(self, key=None, algorithm="RS256", **changes):
        claims = {"iss": self.url, "aud": "galewatch", "iat": time.time(), "exp": time.time() + 600}
        claims |= self.person | changes
        claims = {name: value for name, value in claims.items() if value is not None}
        return jwt.encode(
            claims, None if algorithm == "none" else key or self.key, algorithm, {"kid": self.key_id}
        )

    def answer(self, path, fields):
        """Returns a status, and a body or the address to go to."""
        match path:
            case _ if not self.is_up:
                return 503, {}
            case "/.well-known/openid-configuration":
                paths = {"jwks_uri": "keys", "authorization_endpoint": "auth", "token_endpoint": "token"}
                paths["device_authorization_endpoint"] = "device"
                return 200, {"issuer": self.url} | {name: f"{self.url}/{end}" for name, end in paths.items()}
            case "/keys":
                public = jwt.algorithms.RSAAlgorithm.to_jwk(self.key.public_key(), as_dict=True)
                return 200, {"keys": [public | {"kid": self.key_id, "alg": alg} for alg in self.algorithms]}
            case "/device" if fields.get("code_challenge_method") == "S256":
                self._authorized = fields
                return 200, {
                    "device_code": "d",
                    "user_code": "ABCD",
                    "verification_uri": self.url,
                    "interval": 0,
                }
            case "/auth":
                self._authorized = fields
                return 302, f"{fields['redirect_uri']}?{urlencode({'code': 'c', 'state': fields['state']})}"
            case "/token" if fields.get("device_code") == "d" and self._proves_its_challenge(fields):
                self._polls += 1
                if self._polls % 3 == 2:
                    return 502, {}
                return (
                    (400, {"error": "authorization_pending"})
                    if self._polls % 3
                    else (200, {"id_token": self.sign()})
                )
            case "/token" if fields.get("code") == "c" and self._proves_its_challenge(fields):
                return 200, {"id_token": self.sign()}
        return 400, {"error": "invalid_grant"}

    def _proves_its_challenge(self, fields):
        challenge = base64.urlsafe_b64encode(hashlib.sha256(fields["code_verifier"].encode()).digest())
        wanted = self._authorized.get("code_challenge"), self._authorized.get("redirect_uri")
        return (challenge.decode().rstrip("="), fields.get("redirect_uri")) == wanted


@contextlib.contextmanager
def running_issuer():
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            address, form = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, answer = issuer.answer(address.path, dict(parse_qsl(address.query or form.decode())))
            self.send_response(status)
            if status == 302:
                self.send_header("Location", answer)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        issuer = Issuer(f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield issuer
        finally:
            server.shutdown()
