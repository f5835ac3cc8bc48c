FROM python:3.11-slim-bookworm AS build
WORKDIR /source
COPY pyproject.toml setup.py constraints.txt README.md ./
COPY src src
RUN python -m venv /opt/galewatch && /opt/galewatch/bin/pip install --no-cache-dir --constraint constraints.txt .

FROM python:3.11-slim-bookworm
# tini reaps the children of a process that was killed. The supervisor waits only for its own.
RUN apt-get update && apt-get install --yes --no-install-recommends tini && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/galewatch galewatch
COPY --from=build /opt/galewatch /opt/galewatch
ENV PATH=/opt/galewatch/bin:$PATH
USER 10001:10001
WORKDIR /var/lib/galewatch
EXPOSE 7100
ENTRYPOINT ["tini", "-s", "--", "galewatch"]
CMD ["--help"]
