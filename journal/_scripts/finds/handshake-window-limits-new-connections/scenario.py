"""scenario.py DIRECTORY HOST:PORT MODE: health checks beside 100 slow handshakes a second. MODE is proxy, stall, silent or none."""
import asyncio, os, ssl, sys, time

directory, (host, port), mode = sys.argv[1], sys.argv[2].split(":"), sys.argv[3]
port, context = int(port), ssl.create_default_context(cafile=directory + "/ca.pem")
RATE, SECONDS, ROUND_TRIP, TIMEOUT = int(os.environ.get("RATE", 100)), 12, 0.15, 2


async def copy_stream(reader, writer, delay):
    """Delays all chunks but the first, which for a ClientHello adds one round trip to the handshake."""
    try:
        is_first = True
        while data := await reader.read(65536):
            await asyncio.sleep(0 if is_first else delay)
            is_first = False
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def forward_connection(reader, writer):
    target_reader, target_writer = await asyncio.open_connection(host, port)
    await asyncio.gather(copy_stream(reader, target_writer, ROUND_TRIP), copy_stream(target_reader, writer, 0))


async def check_health(target_port, timeout):
    async def send_request():
        reader, writer = await asyncio.open_connection(host, target_port, ssl=context)
        try:
            writer.write(b"GET /readyz HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n")
            return b" 200 " in await reader.readline()
        finally:
            writer.close()
    try:
        return await asyncio.wait_for(send_request(), timeout)
    except (OSError, asyncio.TimeoutError):
        return False


async def hold_connection():
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(host, port), 5)
    except (OSError, asyncio.TimeoutError):
        return False
    writer.write(b"\x16" if mode == "stall" else b"")
    await asyncio.sleep(3)
    writer.close()
    return True


async def write_hot_path():
    """Keeps one put of one path in flight."""
    reader, writer = await asyncio.open_connection(host, port, ssl=context)
    token, body = open(directory + "/token").read().strip(), '{"data":{"a":"b"}}'
    while True:
        writer.write(f"POST /v1/secret/data/hot HTTP/1.1\r\nHost: gateway\r\nX-Vault-Token: {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        headers = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(headers.split(b"content-length:")[1].split()[0]))


async def run_scenario():
    writers = [asyncio.create_task(write_hot_path()) for _ in range(int(os.environ.get("WRITERS", 0)))]
    await asyncio.sleep(1)
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    await asyncio.start_server(forward_connection, host, 19001, backlog=4096)
    callers, checks, started_at = [], [], time.monotonic()
    for index in range(RATE * SECONDS):
        await asyncio.sleep(started_at + index / RATE - time.monotonic())
        is_held = mode in ("stall", "silent")
        callers.append(asyncio.create_task(hold_connection() if is_held else check_health(19001 if mode == "proxy" else port, 5)))
        if index % (RATE // 4) == 0:
            checks.append(asyncio.create_task(check_health(port, TIMEOUT)))
    failed_callers, failed_checks = [(await asyncio.gather(*tasks)).count(False) for tasks in (callers, checks)]
    print(f"{mode}: expected no failure; {failed_callers} of {len(callers)} callers and {failed_checks} of {len(checks)} direct health checks failed")
    return int(failed_checks > 2 or failed_callers > 24)

sys.exit(asyncio.run(run_scenario()))
