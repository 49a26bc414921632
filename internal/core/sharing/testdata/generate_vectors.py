#!/usr/bin/env python3
"""Print vectors.json from docs/reference/sharing-format.md, independently of the Go code.

Requires the openssl command for AES-256.
"""
import functools
import hashlib
import hmac
import json
import operator
import subprocess

POINTS = bytes.fromhex("551e52db ebcfc724 a8459a0e 61b6a70b")
MULTIPLIERS = [[0x60E2, 0xF9B8, 0xAA89], [0x73D5, 0x2D77, 0xCD45], [0x3794, 0xE252, 0x338D], [0x8AFC, 0x2D5D, 0xF6C9]]
PIECE_SLOTS = [(1, 2), (1, 3), (2, 3)]


@functools.cache
def multiply_bytes(a, b):
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = a << 1 ^ 0x11D * (a >> 7)
    return product


def multiply_elements(a, b):
    square = multiply_bytes(a >> 8, b >> 8)
    high = square ^ multiply_bytes(a >> 8, b & 255) ^ multiply_bytes(a & 255, b >> 8)
    return high << 8 | multiply_bytes(square, 0x20) ^ multiply_bytes(a & 255, b & 255)


def invert_element(a):
    return next(b for b in range(1 << 16) if multiply_elements(a, b) == 1)


def scale_item(coefficient, item):
    half = len(item) // 2
    products = [multiply_elements(coefficient, high << 8 | low) for low, high in zip(item[:half], item[half:])]
    return bytes(product & 255 for product in products) + bytes(product >> 8 for product in products)


def sum_items(items):
    return bytes(functools.reduce(operator.xor, column) for column in zip(*items))


def compute_weight(points, point, x):
    factors = [multiply_elements(x ^ other, invert_element(point ^ other)) for other in points if other != point]
    return functools.reduce(multiply_elements, factors)


def generate_keystream(key, size, counter=bytes(16)):
    command = ["openssl", "enc", "-aes-256-ctr", "-K", key.hex(), "-iv", counter.hex()]
    return subprocess.run(command, input=bytes(size), capture_output=True, check=True).stdout


def encrypt_block(key, block):
    return generate_keystream(key, 16, block)


def multiply_gcm_blocks(a, b):
    product = 0
    for bit in range(127, -1, -1):
        product ^= a * (b >> bit & 1)
        a = a >> 1 ^ (0xE1 << 120) * (a & 1)
    return product


def encrypt_gcm(key, plaintext):
    """AES-256-GCM with a zero nonce and no associated data."""
    keystream = generate_keystream(key, 16 + len(plaintext), (1).to_bytes(16, "big"))
    ciphertext = sum_items([plaintext, keystream[16:]])
    hashed = ciphertext + bytes(-len(ciphertext) % 16) + (8 * len(ciphertext)).to_bytes(16, "big")
    hash_key, state = int.from_bytes(encrypt_block(key, bytes(16)), "big"), 0
    for block in split_bytes(hashed, 16):
        state = multiply_gcm_blocks(state ^ int.from_bytes(block, "big"), hash_key)
    return ciphertext + sum_items([state.to_bytes(16, "big"), keystream])


def generate_mask(key, transcript, size):
    """Return the identifier and the mask."""
    cipher_key, digest = hashlib.sha256(b"sharevault mask key v2" + key).digest(), hashlib.sha256(transcript).digest()
    counter = encrypt_block(cipher_key, sum_items([encrypt_block(cipher_key, digest[:16]), digest[16:]]))
    keystream = generate_keystream(cipher_key, 16 + size, counter)
    return keystream[:16], keystream[16:]


def split_bytes(data, size):
    return [data[offset:offset + size] for offset in range(0, len(data), size)]


def extend_shares(known):
    """Return the 16 shares of the polynomials through known, which maps 8 points to values."""
    return [
        known.get(x) or sum_items(scale_item(compute_weight(known, point, x), item) for point, item in known.items())
        for x in POINTS
    ]


def share_constant(constant, random):
    return extend_shares(dict(zip(b"\0" + POINTS[:7], [constant] + split_bytes(random, len(constant)))))


def add_pieces(shares):
    stripes = [shares[4 * stripe:][:4] for stripe in range(4)]
    for items, multipliers in zip(stripes, MULTIPLIERS):
        for multiplier, (first, second) in zip(multipliers, PIECE_SLOTS):
            items.append(sum_items([items[0], scale_item(multiplier, items[first]), scale_item(multiplier ^ 1, items[second])]))
    return stripes


def encode_frame(size, secret, version, declared_length):
    length = len(secret) if declared_length is None else declared_length
    return (bytes([version]) + length.to_bytes(3, "big") + secret).ljust(size, b"\0")


def encode_context(path, write_id):
    return write_id + len(path.encode()).to_bytes(8, "big") + path.encode()


def split_shamir(random, path, write_id, secret, version=1, declared_length=None):
    """Return the items and the random bytes that they use."""
    size = -(-(68 + len(secret)) // 128) * 128
    frame = encode_frame(size - 64, secret, version, declared_length)
    tag = hmac.digest(random[:32], b"sharevault payload v1" + encode_context(path, write_id) + frame, "sha256")
    return add_pieces(share_constant(random[:32] + tag + frame, random[32:][:7 * size])), random[:32 + 7 * size]


def split_compact(random, path, write_id, secret, version=2, declared_length=None, committed_path=None):
    """Return the items and the random bytes that they use."""
    key, body_size = random[:32], next(size for size in range(64, 1 << 17, 128) if size >= 52 + len(secret))
    committed_context = encode_context(committed_path or path, write_id)
    commitment = hashlib.sha256(b"sharevault commitment v2" + key + committed_context).digest()
    body_key = hashlib.sha256(b"sharevault body key v2" + key + encode_context(path, write_id)).digest()
    body = commitment + encrypt_gcm(body_key, encode_frame(body_size - 48, secret, version, declared_length))
    body_shares, half = extend_shares(dict(zip(POINTS, split_bytes(body, body_size // 8)))), body_size // 16
    shares = [k[:16] + b[:half] + k[16:] + b[half:] for k, b in zip(share_constant(key, random[32:256]), body_shares)]
    return add_pieces(shares), random[:256]


def encode_varints(*values):
    output = bytearray()
    for value in values:
        while value > 127:
            output.append(value & 127 | 128)
            value >>= 7
        output.append(value)
    return bytes(output)


def describe_masked_sum(label, spec, items, coefficients):
    """The pairwise key of helper indexes a < b is SHA-256 of the bytes a, b."""
    size = len(items[0])
    transcript = label + spec + b"".join(value.to_bytes(2, "big") for value in coefficients) + size.to_bytes(4, "big")
    contributions, mask_ids = [], []
    for index, (item, coefficient) in enumerate(zip(items, coefficients)):
        keys = [hashlib.sha256(bytes(sorted([index, other]))).digest() for other in range(len(items)) if other != index]
        identifiers, masks = zip(*(generate_mask(key, transcript, size) for key in keys))
        contributions.append(sum_items([scale_item(coefficient, item), *masks]).hex())
        mask_ids.append(b"".join(identifiers).hex())
    return {"spec": spec.hex(), "contributions": contributions, "mask_ids": mask_ids}


WRITE_ID, PATH, SECRET = bytes(range(0xA0, 0xB0)), "accounts/42", b"recovery code 0123456789"
# With these bytes, the full-size items are those that the first release stored for the seed 0, 1, ... 63.
RANDOM = bytes(range(32)) + generate_keystream(bytes(range(32, 64)), 7 * 384)
SPLITTERS = {"compact": split_compact, "shamir": split_shamir}
POSITIONS = [(stripe, slot) for stripe in (1, 3) for slot in range(4)]


def split_example(format_name, random=RANDOM, **changes):
    return SPLITTERS[format_name](random, PATH, WRITE_ID, SECRET, **changes)[0]


ITEMS = split_example("compact")


def encode_items(stripes):
    return [[item.hex() for item in items] for items in stripes]


def describe_split(format_name, path, secret):
    stripes, random = SPLITTERS[format_name](RANDOM, path, WRITE_ID, secret)
    digests = [
        [hashlib.sha256(b"sharevault item v1" + WRITE_ID + bytes([stripe, slot]) + item).digest()[:16]
         for slot, item in enumerate(items)]
        for stripe, items in enumerate(stripes)
    ]
    return {
        "format": format_name, "random": random.hex(), "path": path, "write_id": WRITE_ID.hex(), "secret": secret.hex(),
        "items": encode_items(stripes), "digests": encode_items(digests),
    }


def describe_refresh(random=RANDOM[:-225:-1]):
    """A compact delta is added to the first 16 bytes of each half."""
    padding = bytes(len(ITEMS[0][0]) // 2 - 16)
    deltas = add_pieces(share_constant(bytes(32), random))
    sums = [
        [sum_items([item, delta[:16] + padding + delta[16:] + padding]) for item, delta in zip(*pair)]
        for pair in zip(ITEMS, deltas)
    ]
    return {"random": random.hex(), "items": encode_items(sums)}


def list_shares(stripes):
    return [{"stripe": stripe, "slot": slot, "data": stripes[stripe][slot].hex()} for stripe, slot in POSITIONS]


def list_failures(format_name):
    items = split_example(format_name)
    shares, size = list_shares(items), len(items[0][0])

    def replace_share(**fields):
        return [shares[0] | fields] + shares[1:]

    def describe_failure(name, failure, shares, path=PATH, write_id=WRITE_ID):
        return {"name": f"{format_name}: {name}", "failure": failure,
                "path": path, "write_id": write_id.hex(), "shares": shares}

    failures = [
        describe_failure("7 shares", "too_few_shares", shares[1:]),
        describe_failure("duplicate position", "too_few_shares", replace_share(slot=1)),
        describe_failure("piece instead of a share", "too_few_shares", replace_share(slot=4, data=items[1][4].hex())),
        describe_failure("stripe out of range", "too_few_shares", replace_share(stripe=4)),
        describe_failure("wrong position", "integrity", replace_share(stripe=0)),
        describe_failure("flipped last bit", "integrity",
                         replace_share(data=sum_items([items[1][0], bytes(size - 1) + b"\1"]).hex())),
        describe_failure("truncated share", "integrity", replace_share(data=items[1][0][:40].hex())),
        describe_failure("mixed splits", "integrity",
                         list_shares(split_example(format_name, RANDOM[::-1]))[:4] + shares[4:]),
        describe_failure("wrong path", "integrity", shares, path="accounts/43"),
        describe_failure("wrong write ID", "integrity", shares, write_id=bytes(16)),
        describe_failure("format version 3", "unsupported_format", list_shares(split_example(format_name, version=3))),
        describe_failure("length beyond the frame", "unsupported_format",
                         list_shares(split_example(format_name, declared_length=141))),
    ]
    if format_name == "compact":
        failures += [
            describe_failure("valid ciphertext, wrong commitment", "integrity",
                             list_shares(split_example("compact", committed_path="a"))),
            describe_failure("mixed formats", "integrity", list_shares(split_example("shamir"))[:4] + shares[4:]),
        ]
    return failures


def describe_repair():
    """Share 1 of stripe 2 is (s0 + (λ+1)·s2 + p0) / λ."""
    inverse = invert_element(MULTIPLIERS[2][0])
    spec = encode_varints(300, 2**63 + 5) + bytes(range(16)) + WRITE_ID + encode_varints(2, 1, 9, 2, 3, 4, 1, 0, 7, 1, 2, 0, 130, 4)
    return describe_masked_sum(b"sharevault repair mask v1", spec, [ITEMS[2][slot] for slot in (0, 2, 4)], [inverse, inverse ^ 1, inverse])


def describe_rebuild():
    """Piece 0 of stripe 0 is s0 + λ·s1 + (λ+1)·s2, each interpolated from stripes 1 and 3."""
    points = [POINTS[4 * stripe + slot] for stripe, slot in POSITIONS]
    row = [1, MULTIPLIERS[0][0], MULTIPLIERS[0][0] ^ 1]
    coefficients = [
        functools.reduce(operator.xor, (multiply_elements(factor, compute_weight(points, point, x)) for factor, x in zip(row, POINTS)))
        for point in points
    ]
    spec = bytes(range(16)) + WRITE_ID + encode_varints(200, 9, 2, 0, 4, 8)
    spec += b"".join(encode_varints(10 + stripe, slot + 3, 1, stripe, slot) for stripe, slot in POSITIONS)
    return describe_masked_sum(b"sharevault rebuild mask v1", spec, [ITEMS[stripe][slot] for stripe, slot in POSITIONS], coefficients)


def describe_envelope(key=bytes(range(0x40, 0x60))):
    key_id = hashlib.sha256(b"sharevault writer key ID v1" + key).digest()[:8]
    tag = hmac.digest(key, b"sharevault writer tag v1" + WRITE_ID + len(PATH).to_bytes(8, "big") + PATH.encode() + SECRET, "sha256")
    return {"key": key.hex(), "path": PATH, "write_id": WRITE_ID.hex(), "value": SECRET.hex(), "encoded": (b"\1" + key_id + tag + SECRET).hex()}


print(json.dumps({
    "envelope": describe_envelope(),
    "splits": [
        describe_split(format_name, path, secret)
        for format_name in SPLITTERS
        for path, secret in [(PATH, SECRET), ("", b""), ("clés/é", bytes(range(256)))]
    ],
    "failures": list_failures("compact") + list_failures("shamir"),
    "refresh": describe_refresh(),
    "repair": describe_repair(),
    "rebuild": describe_rebuild(),
}, indent=1))
