"""Reads ca.pem as the nodes do. clients/cases/revocations.json has the examples for every language."""

import codecs
import re
import ssl

CERTIFICATE = re.compile(r"(?m)^-----BEGIN CERTIFICATE-----[^-]*(?:-----END CERTIFICATE-----)?")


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
            listed = re.split("[#;]", rest)[0].split(",")
            names |= {rest.strip(), *(name.strip().strip("\"'“”") for name in listed)}
    return names - {""}


def certificates_in(text: str) -> bytes:
    """Raises `ValueError` if there is none, or if one is damaged or cut short."""
    certificates = "".join(f"{it}\n" for it in CERTIFICATE.findall(text))
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=certificates)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ValueError("the authority's file holds no certificate, or a damaged one") from error
    return certificates.encode()
