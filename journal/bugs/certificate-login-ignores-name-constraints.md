# A certificate login escaped name constraints

**Found by** a model tester. An intermediate for `.web.example.com` logged in at `*.batch.example.com`, by a common name and by the path of a URI.

**Cause.** One pattern matched four kinds of name as plain text, but X.509 constrains only hosts.

**Fix.** The syntax of a pattern selects its kind. The host of a URI is matched apart from its path, and a URI with user information or an address with two `@` matches nothing. The common name counts only in a chain without name constraints. The report proposed the kinds alone, which left `spiffe://*.batch.example.com/*` open to a path.

**Test.** `login.TestCertificateLoginStaysWithinNameConstraints`.

**Cost.** Roles that matched a URI or an address by a pattern of another kind must change, and constrained authorities must issue alternative names.
