# Import and export

## Problem

An import must be repeatable after any failure, must not replace a secret by accident, and must not change a byte of files that people saved with whatever tool. The options below were compared by argument unless they have a number.

## Writing

A check-and-set first would save one read per new secret, but a conflict costs a whole write of 28 items, and a deleted path needs its version anyway. The import reads, writes on the version that it read, and reads again. The same loop settles an indeterminate write and verifies. On 50 nodes and 16 shared vCPUs (load average 45 to 85), 200,000 new secrets took 145 s and the same secrets again 5.9 s.

Repeating is therefore safe and cheap without any state, and the state file is only a count of finished records. Results are consumed in the source's order, which makes that count exact and gives export its sorted output from the same code. The file is identified by name, size and time, because a digest would confirm guessed secrets.

## Reading

The standard decoders alter bytes silently in four places, each of which is now an error or an option:

|Decoder|Alteration|
|-|-|
|`encoding/json`|Invalid UTF-8 and unpaired surrogate escapes become U+FFFD|
|`encoding/json`|The last of two equal members wins|
|`encoding/csv`|CR LF in a quoted field becomes LF|
|The UTF-16 decoder|Unpaired surrogates become U+FFFD|

A quoted CR LF is ambiguous: it is the secret's own, or a line-end conversion put it there. Either default would silently store a wrong secret for some users, so there is none.

142 generated variants of three sample files were imported into a running cluster and read back. Encodings, line ends and delimiters gave the same secrets or an error. The variants that read differently had changed the secret's own text (padding, Unicode normalization, date formats, member order), which must be kept. Padded headers and extra columns are refused on purpose. Two messages were improved: for text after a JSON object, and for a comment above the first record.

Error messages do not quote a file's fields, not even the header or an invalid path: in a file without a header, or with swapped columns, those are secrets.

## Backup

age authenticates the last chunk as last, so the format needs no trailer; the exporter only has to leave the stream unclosed after an error. The test cuts a backup at a chunk boundary too. Export of 200,000 secrets took 7.0, 10 and 24 s.
