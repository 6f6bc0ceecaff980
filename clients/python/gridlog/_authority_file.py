"""Reads ca.pem as the nodes do. clients/cases/revocations.json has the examples for every language."""

import codecs
import re
import ssl

from ._pem import blocks_in

BEGIN, END = "-----BEGIN CERTIFICATE-----", "-----END CERTIFICATE-----"
# How the lines begin with which openssl describes a certificate. Indented ones may follow.
DESCRIPTIONS = ("Certificate:", "Bag Attributes", "subject=", "issuer=")
QUOTED = re.compile("[\"'“”]([^\"'“”]+)[\"'“”]")
PLAIN = re.compile(r"[A-Za-z0-9_.-]+(?<!\.)(?<!\.pem)")
JOINED = re.compile(r"(?i).(revoked|granted)\s*:\s*\S")


def decode(saved: bytes) -> str:
    """The file is UTF-8, or UTF-16 with a byte-order mark. Its lines end with LF, CRLF or CR."""
    is_utf_16 = saved.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return re.sub("\r\n?", "\n", saved.decode("utf-16" if is_utf_16 else "utf-8-sig", "replace"))


def revoked_in(text: str) -> set[str]:
    """A typed line may have capitals, quotes, a comment or several names.

    Each name counts as well as the whole, since a line that revoked nothing would leave a stolen key
    working.
    """
    names = set()
    for label, _, rest in (line.partition(":") for line in text.split("\n")):
        if label.strip().lower() == "revoked":
            names |= {rest.strip(), *(name.strip("\"'“”") for name in _listed(rest))}
            if whole := QUOTED.fullmatch(rest.strip()):
                names.add(whole[1])
    return names - {""}


def _listed(rest: str) -> list[str]:
    return [name for it in re.split("[#;]", rest)[0].split(",") if (name := it.strip())]


def check_lines(text: str) -> None:
    """Raises `ValueError` for the first line that may not do what it was typed for."""
    is_inside = is_described = False
    for number, line in enumerate(map(str.rstrip, text.split("\n")), 1):
        is_described = line.startswith(DESCRIPTIONS) or is_described and line[:1] in " \t"
        if line in (BEGIN, END):
            is_inside = line == BEGIN
        elif fault := _fault_of(line.strip(), is_inside, is_described):
            raise ValueError(f"line {number} of the authority's file {fault}")


def _fault_of(line: str, is_inside: bool, is_described: bool) -> str | None:
    bare, is_comment = line.lstrip("# \t"), line.startswith("#")
    label, colon, rest = line.partition(":")
    label = label.strip().lower() + colon
    if ("-----BEGIN" in line or "-----END" in line) and not (is_comment and bare in (BEGIN, END)):
        return "has a PEM marker that is not a certificate's, or is not alone on its line"
    if JOINED.search(bare):
        return "has `revoked:` or `granted:` after other text; begin a new line there"
    if is_inside:
        is_base64 = re.fullmatch(r"[A-Za-z0-9+/= \t]*", line)
        return None if is_base64 else "is inside a certificate; move it below the END line"
    if label == "revoked:":
        names = _listed(rest)
        is_list = names and all(PLAIN.fullmatch(it) or QUOTED.fullmatch(it) for it in names)
        if is_list or QUOTED.fullmatch(rest.strip()):
            return None
        return "is not a list of names; write `revoked: NAME, NAME`, with an unusual name in quotes"
    if not line or is_comment or is_described or label == "granted:" and rest:
        return None
    return "is not understood; write `revoked: NAME`, or begin a comment with #"


def certificates_in(text: str) -> bytes:
    """Raises `ValueError` if a line is refused, or a certificate is missing, damaged or cut short."""
    check_lines(text)
    if not (blocks := blocks_in(text, "the authority's file")):
        raise ValueError("the authority's file holds no certificate")
    for block in blocks:
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=block.der)
        except ssl.SSLError as error:
            place = f"line {block.line} of the authority's file"
            raise ValueError(f"the certificate at {place} is damaged: {error}") from error
    return b"".join(block.encoded() for block in blocks)
