# Mapping KV objects to bytes, and the status of an indeterminate write

## Problem

The cluster stores bytes with no type flag. KV clients store JSON objects. Bytes must appear as `{"value_base64": ...}`, each interface must read back what it wrote, and 64 KiB of bytes must fit through both.

## Options

These were compared by argument, not by measurement.

1. **A type byte before every value.** It changes the library's bytes, or puts an HTTP concern in the storage format.
2. **Treat any value that parses as a JSON object as an object.** A JSON file stored as bytes then does not appear as `value_base64`, and `{"value_base64": <a JSON file>}` reads back as a different object. JSON files are common secrets.
3. **Store an object as compact text plus a whitespace suffix** (chosen). The stored text is still valid JSON, and an ordinary file is unlikely to end in space, tab, line feed. The one remaining collision, an envelope around bytes in that form, is stored as an object itself, which makes the mapping one-to-one. `FuzzRoundTrips` checks both directions.

With a 1,400-byte secret and an in-memory store, the handler takes 14 µs per get and 39 µs per put on a loaded AMD EPYC guest, including `httptest`'s request construction and excluding TLS (`BenchmarkHandler`).

## Indeterminate writes

Vault's Go clients resend a write after 412, 429 and 5xx without an idempotency key, so 500, 503 or 504 could apply a write twice. 501 is not resent, but Vault uses it for "not initialized". 409 suggests a failed condition. The gateway answers 424, and reserves 503 and 429 for writes that certainly had no effect.

A 424 leaves an unchanged client with an error that it does not understand, so the gateway now settles first. Three ways were compared by argument:

1. **A longer timeout for every write.** It also delays the refusals that are found only at the timeout.
2. **Raise the fence, then read.** It aborts a write whose 28 items are durable, needs a command that clients may not send, and a read cannot tell whose write it sees once a later one has replaced it.
3. **Submit the same command again** (chosen). The register already applies a command once and remembers its decision, and a writer without items already goes to a delegate, so `SettleWrite` adds no protocol. It cannot settle a fenced command, whose decision may have been evicted.

## Real clients

The `vault` CLI 2.0.1, the Go client 1.23.0 and hvac 0.11.2 printed the same transcripts for the gateway as for `vault server -dev` on the first run after listing existed. The Go client is a module of its own in `compatibility/`, which keeps its dependencies out of the product's `go.mod`.
