"""`loom keys`, as people type it."""

import ssl

from lab import check
from support.backup_world import offline, scratch

DNS_NAME = 0x82


@check
def shift_keys_host_after_a_space(control):
    """shift-8. docs/operations.md: the certificate is for the hosts that are named.

    The hosts are typed with a space after the comma. Unless the command fails, the certificate must have both names as
    clients dial them. The control has no space."""
    hosts = ["a.example.com", "b.example.com"]
    with scratch() as folder:
        code, said = offline("keys", "--keys", folder, "--host", ("," if control else ", ").join(hosts))
        if code:
            return not control, said
        certificate = ssl.PEM_cert_to_DER_cert((folder / "node.pem").read_text())
    missing = [host for host in hosts if bytes([DNS_NAME, len(host)]) + host.encode() not in certificate]
    return not missing, f"the certificate lacks {missing}"


@check
def shift_keys_replace_a_secret(control):
    """shift-8. `loom keys` refuses a folder that has keys.

    The folder has only a `token.secret`, which is to outlast a new authority. It must not be overwritten. In the
    control it is put there after the command."""
    with scratch() as folder:
        file, secret = folder / "token.secret", "0123456789abcdef" * 4
        if not control:
            file.write_text(secret)
        _, said = offline("keys", "--keys", folder)
        if control:
            file.write_text(secret)
        is_kept = file.read_text() == secret
    return is_kept, f"the secret is {'kept' if is_kept else 'gone'}; the command said: {said.splitlines()[0]}"
