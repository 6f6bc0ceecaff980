from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    KIND_UNSPECIFIED: _ClassVar[Kind]
    KIND_FILE: _ClassVar[Kind]
    KIND_DIRECTORY: _ClassVar[Kind]
    KIND_SYMLINK: _ClassVar[Kind]
KIND_UNSPECIFIED: Kind
KIND_FILE: Kind
KIND_DIRECTORY: Kind
KIND_SYMLINK: Kind

class Identity(_message.Message):
    __slots__ = ("client", "seq", "floor", "remembered", "salted")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    FLOOR_FIELD_NUMBER: _ClassVar[int]
    REMEMBERED_FIELD_NUMBER: _ClassVar[int]
    SALTED_FIELD_NUMBER: _ClassVar[int]
    client: int
    seq: int
    floor: int
    remembered: int
    salted: bool
    def __init__(self, client: _Optional[int] = ..., seq: _Optional[int] = ..., floor: _Optional[int] = ..., remembered: _Optional[int] = ..., salted: _Optional[bool] = ...) -> None: ...

class AnchorRange(_message.Message):
    __slots__ = ("start", "end", "anchor")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    ANCHOR_FIELD_NUMBER: _ClassVar[int]
    start: str
    end: str
    anchor: int
    def __init__(self, start: _Optional[str] = ..., end: _Optional[str] = ..., anchor: _Optional[int] = ...) -> None: ...

class OpenSessionRequest(_message.Message):
    __slots__ = ("anchored",)
    ANCHORED_FIELD_NUMBER: _ClassVar[int]
    anchored: bool
    def __init__(self, anchored: _Optional[bool] = ...) -> None: ...

class OpenSessionResponse(_message.Message):
    __slots__ = ("client", "idle_ms", "remembered", "salt_bits")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    IDLE_MS_FIELD_NUMBER: _ClassVar[int]
    REMEMBERED_FIELD_NUMBER: _ClassVar[int]
    SALT_BITS_FIELD_NUMBER: _ClassVar[int]
    client: int
    idle_ms: int
    remembered: int
    salt_bits: int
    def __init__(self, client: _Optional[int] = ..., idle_ms: _Optional[int] = ..., remembered: _Optional[int] = ..., salt_bits: _Optional[int] = ...) -> None: ...

class CloseSessionRequest(_message.Message):
    __slots__ = ("client",)
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    client: int
    def __init__(self, client: _Optional[int] = ...) -> None: ...

class CloseSessionResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Attributes(_message.Message):
    __slots__ = ("kind", "id", "size", "mode", "owner", "mtime_ms", "version", "lease", "group", "ctime_ms", "data", "xattrs", "target")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    KIND_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    CTIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    kind: Kind
    id: int
    size: int
    mode: int
    owner: int
    mtime_ms: int
    version: int
    lease: Lease
    group: int
    ctime_ms: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    target: str
    def __init__(self, kind: _Optional[_Union[Kind, str]] = ..., id: _Optional[int] = ..., size: _Optional[int] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., version: _Optional[int] = ..., lease: _Optional[_Union[Lease, _Mapping]] = ..., group: _Optional[int] = ..., ctime_ms: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ..., target: _Optional[str] = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ("token", "remaining_ms")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    token: int
    remaining_ms: int
    def __init__(self, token: _Optional[int] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class MkdirRequest(_message.Message):
    __slots__ = ("identity", "path", "mode", "owner", "group", "mtime_ms", "data", "xattrs", "parents")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    PARENTS_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    mode: int
    owner: int
    group: int
    mtime_ms: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    parents: bool
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., group: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ..., parents: _Optional[bool] = ...) -> None: ...

class MkdirResponse(_message.Message):
    __slots__ = ("id", "version")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    version: int
    def __init__(self, id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class CreateRequest(_message.Message):
    __slots__ = ("identity", "path", "size", "mode", "owner", "group", "mtime_ms", "data", "xattrs")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    size: int
    mode: int
    owner: int
    group: int
    mtime_ms: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., size: _Optional[int] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., group: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ...) -> None: ...

class CreateResponse(_message.Message):
    __slots__ = ("id", "version")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    version: int
    def __init__(self, id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class SymlinkRequest(_message.Message):
    __slots__ = ("identity", "path", "target", "mode", "owner", "group", "mtime_ms", "xattrs")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    target: str
    mode: int
    owner: int
    group: int
    mtime_ms: int
    xattrs: _containers.ScalarMap[str, bytes]
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., target: _Optional[str] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., group: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ...) -> None: ...

class SymlinkResponse(_message.Message):
    __slots__ = ("id", "version")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    id: int
    version: int
    def __init__(self, id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class SetAttrRequest(_message.Message):
    __slots__ = ("identity", "path", "size", "mode", "owner", "if_version", "token", "if_id", "group", "mtime_ms", "data", "xattrs", "remove_xattrs", "id")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    REMOVE_XATTRS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    size: int
    mode: int
    owner: int
    if_version: int
    token: int
    if_id: int
    group: int
    mtime_ms: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    remove_xattrs: _containers.RepeatedScalarFieldContainer[str]
    id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., size: _Optional[int] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., if_version: _Optional[int] = ..., token: _Optional[int] = ..., if_id: _Optional[int] = ..., group: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ..., remove_xattrs: _Optional[_Iterable[str]] = ..., id: _Optional[int] = ...) -> None: ...

class SetAttrResponse(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("identity", "path", "if_version", "token", "if_id", "recursive", "permanent", "lease_tokens", "break_leases", "expected_tokens")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    RECURSIVE_FIELD_NUMBER: _ClassVar[int]
    PERMANENT_FIELD_NUMBER: _ClassVar[int]
    LEASE_TOKENS_FIELD_NUMBER: _ClassVar[int]
    BREAK_LEASES_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_TOKENS_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    if_version: int
    token: int
    if_id: int
    recursive: bool
    permanent: bool
    lease_tokens: _containers.RepeatedScalarFieldContainer[int]
    break_leases: bool
    expected_tokens: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., if_version: _Optional[int] = ..., token: _Optional[int] = ..., if_id: _Optional[int] = ..., recursive: _Optional[bool] = ..., permanent: _Optional[bool] = ..., lease_tokens: _Optional[_Iterable[int]] = ..., break_leases: _Optional[bool] = ..., expected_tokens: _Optional[_Iterable[int]] = ...) -> None: ...

class DeleteResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RenameRequest(_message.Message):
    __slots__ = ("identity", "path", "to", "replace", "token", "to_token", "if_id", "if_version", "to_if_id", "to_if_version", "exchange")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    REPLACE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TO_TOKEN_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    TO_IF_ID_FIELD_NUMBER: _ClassVar[int]
    TO_IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    EXCHANGE_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    to: str
    replace: bool
    token: int
    to_token: int
    if_id: int
    if_version: int
    to_if_id: int
    to_if_version: int
    exchange: bool
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., to: _Optional[str] = ..., replace: _Optional[bool] = ..., token: _Optional[int] = ..., to_token: _Optional[int] = ..., if_id: _Optional[int] = ..., if_version: _Optional[int] = ..., to_if_id: _Optional[int] = ..., to_if_version: _Optional[int] = ..., exchange: _Optional[bool] = ...) -> None: ...

class RenameResponse(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class TxnRequest(_message.Message):
    __slots__ = ("identity", "ops")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    OPS_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    ops: _containers.RepeatedCompositeFieldContainer[TxnOp]
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., ops: _Optional[_Iterable[_Union[TxnOp, _Mapping]]] = ...) -> None: ...

class TxnOp(_message.Message):
    __slots__ = ("check", "mkdir", "create", "symlink", "set_attr", "delete", "rename", "lease_acquire", "lease_renew", "lease_release", "quota_set")
    CHECK_FIELD_NUMBER: _ClassVar[int]
    MKDIR_FIELD_NUMBER: _ClassVar[int]
    CREATE_FIELD_NUMBER: _ClassVar[int]
    SYMLINK_FIELD_NUMBER: _ClassVar[int]
    SET_ATTR_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    RENAME_FIELD_NUMBER: _ClassVar[int]
    LEASE_ACQUIRE_FIELD_NUMBER: _ClassVar[int]
    LEASE_RENEW_FIELD_NUMBER: _ClassVar[int]
    LEASE_RELEASE_FIELD_NUMBER: _ClassVar[int]
    QUOTA_SET_FIELD_NUMBER: _ClassVar[int]
    check: Check
    mkdir: MkdirRequest
    create: CreateRequest
    symlink: SymlinkRequest
    set_attr: SetAttrRequest
    delete: DeleteRequest
    rename: RenameRequest
    lease_acquire: LeaseAcquireRequest
    lease_renew: LeaseRenewRequest
    lease_release: LeaseReleaseRequest
    quota_set: QuotaSetRequest
    def __init__(self, check: _Optional[_Union[Check, _Mapping]] = ..., mkdir: _Optional[_Union[MkdirRequest, _Mapping]] = ..., create: _Optional[_Union[CreateRequest, _Mapping]] = ..., symlink: _Optional[_Union[SymlinkRequest, _Mapping]] = ..., set_attr: _Optional[_Union[SetAttrRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., rename: _Optional[_Union[RenameRequest, _Mapping]] = ..., lease_acquire: _Optional[_Union[LeaseAcquireRequest, _Mapping]] = ..., lease_renew: _Optional[_Union[LeaseRenewRequest, _Mapping]] = ..., lease_release: _Optional[_Union[LeaseReleaseRequest, _Mapping]] = ..., quota_set: _Optional[_Union[QuotaSetRequest, _Mapping]] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("path", "if_id", "if_version", "token", "absent")
    PATH_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    path: str
    if_id: int
    if_version: int
    token: int
    absent: bool
    def __init__(self, path: _Optional[str] = ..., if_id: _Optional[int] = ..., if_version: _Optional[int] = ..., token: _Optional[int] = ..., absent: _Optional[bool] = ...) -> None: ...

class TxnResponse(_message.Message):
    __slots__ = ("results", "failure")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[TxnResult]
    failure: TxnFailure
    def __init__(self, results: _Optional[_Iterable[_Union[TxnResult, _Mapping]]] = ..., failure: _Optional[_Union[TxnFailure, _Mapping]] = ...) -> None: ...

class TxnResult(_message.Message):
    __slots__ = ("id", "version", "token")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    id: int
    version: int
    token: int
    def __init__(self, id: _Optional[int] = ..., version: _Optional[int] = ..., token: _Optional[int] = ...) -> None: ...

class TxnFailure(_message.Message):
    __slots__ = ("index", "error", "message")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    index: int
    error: str
    message: str
    def __init__(self, index: _Optional[int] = ..., error: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...

class TrashSetRequest(_message.Message):
    __slots__ = ("identity", "path", "keep_s")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    KEEP_S_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    keep_s: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., keep_s: _Optional[int] = ...) -> None: ...

class TrashSetResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class TrashListRequest(_message.Message):
    __slots__ = ("path", "after", "limit")
    PATH_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    path: str
    after: int
    limit: int
    def __init__(self, path: _Optional[str] = ..., after: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class TrashListResponse(_message.Message):
    __slots__ = ("entries", "more", "keep_s")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    KEEP_S_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[TrashEntry]
    more: bool
    keep_s: int
    def __init__(self, entries: _Optional[_Iterable[_Union[TrashEntry, _Mapping]]] = ..., more: _Optional[bool] = ..., keep_s: _Optional[int] = ...) -> None: ...

class TrashEntry(_message.Message):
    __slots__ = ("id", "path", "kind", "size", "deleted_ms")
    ID_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    DELETED_MS_FIELD_NUMBER: _ClassVar[int]
    id: int
    path: str
    kind: Kind
    size: int
    deleted_ms: int
    def __init__(self, id: _Optional[int] = ..., path: _Optional[str] = ..., kind: _Optional[_Union[Kind, str]] = ..., size: _Optional[int] = ..., deleted_ms: _Optional[int] = ...) -> None: ...

class UndeleteRequest(_message.Message):
    __slots__ = ("identity", "to", "id")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    to: str
    id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., to: _Optional[str] = ..., id: _Optional[int] = ...) -> None: ...

class UndeleteResponse(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class CollectSetRequest(_message.Message):
    __slots__ = ("identity", "path", "on", "overwrites", "force")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    ON_FIELD_NUMBER: _ClassVar[int]
    OVERWRITES_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    on: bool
    overwrites: bool
    force: bool
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., on: _Optional[bool] = ..., overwrites: _Optional[bool] = ..., force: _Optional[bool] = ...) -> None: ...

class CollectSetResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CollectListRequest(_message.Message):
    __slots__ = ("path", "after", "min_age_s", "limit")
    PATH_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    MIN_AGE_S_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    path: str
    after: str
    min_age_s: int
    limit: int
    def __init__(self, path: _Optional[str] = ..., after: _Optional[str] = ..., min_age_s: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class CollectListResponse(_message.Message):
    __slots__ = ("entries", "receipt")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[DeadFile]
    receipt: str
    def __init__(self, entries: _Optional[_Iterable[_Union[DeadFile, _Mapping]]] = ..., receipt: _Optional[str] = ...) -> None: ...

class DeadFile(_message.Message):
    __slots__ = ("id", "size", "age_ms", "overwrite", "data", "xattrs")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    OVERWRITE_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    id: int
    size: int
    age_ms: int
    overwrite: bool
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    def __init__(self, id: _Optional[int] = ..., size: _Optional[int] = ..., age_ms: _Optional[int] = ..., overwrite: _Optional[bool] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ...) -> None: ...

class CollectForgetRequest(_message.Message):
    __slots__ = ("identity", "path", "receipt")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    receipt: str
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., receipt: _Optional[str] = ...) -> None: ...

class CollectForgetResponse(_message.Message):
    __slots__ = ("forgotten",)
    FORGOTTEN_FIELD_NUMBER: _ClassVar[int]
    forgotten: bool
    def __init__(self, forgotten: _Optional[bool] = ...) -> None: ...

class ImportRequest(_message.Message):
    __slots__ = ("identity", "path", "entries")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    entries: _containers.RepeatedCompositeFieldContainer[NewEntry]
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., entries: _Optional[_Iterable[_Union[NewEntry, _Mapping]]] = ...) -> None: ...

class NewEntry(_message.Message):
    __slots__ = ("directory", "name", "kind", "size", "mode", "owner", "mtime_ms", "group", "data", "xattrs")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    DIRECTORY_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    directory: str
    name: str
    kind: Kind
    size: int
    mode: int
    owner: int
    mtime_ms: int
    group: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    def __init__(self, directory: _Optional[str] = ..., name: _Optional[str] = ..., kind: _Optional[_Union[Kind, str]] = ..., size: _Optional[int] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., group: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ...) -> None: ...

class ImportResponse(_message.Message):
    __slots__ = ("created", "skipped", "stopped")
    CREATED_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    STOPPED_FIELD_NUMBER: _ClassVar[int]
    created: int
    skipped: int
    stopped: str
    def __init__(self, created: _Optional[int] = ..., skipped: _Optional[int] = ..., stopped: _Optional[str] = ...) -> None: ...

class StatRequest(_message.Message):
    __slots__ = ("path", "full")
    PATH_FIELD_NUMBER: _ClassVar[int]
    FULL_FIELD_NUMBER: _ClassVar[int]
    path: str
    full: bool
    def __init__(self, path: _Optional[str] = ..., full: _Optional[bool] = ...) -> None: ...

class StatResponse(_message.Message):
    __slots__ = ("attributes",)
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    attributes: Attributes
    def __init__(self, attributes: _Optional[_Union[Attributes, _Mapping]] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("path", "after", "limit", "full")
    PATH_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    FULL_FIELD_NUMBER: _ClassVar[int]
    path: str
    after: str
    limit: int
    full: bool
    def __init__(self, path: _Optional[str] = ..., after: _Optional[str] = ..., limit: _Optional[int] = ..., full: _Optional[bool] = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ("entries", "more")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    more: bool
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., more: _Optional[bool] = ...) -> None: ...

class Entry(_message.Message):
    __slots__ = ("name", "attributes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    attributes: Attributes
    def __init__(self, name: _Optional[str] = ..., attributes: _Optional[_Union[Attributes, _Mapping]] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("path", "start", "prefix", "limit", "full")
    PATH_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    FULL_FIELD_NUMBER: _ClassVar[int]
    path: str
    start: str
    prefix: str
    limit: int
    full: bool
    def __init__(self, path: _Optional[str] = ..., start: _Optional[str] = ..., prefix: _Optional[str] = ..., limit: _Optional[int] = ..., full: _Optional[bool] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("entries", "next")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    next: str
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., next: _Optional[str] = ...) -> None: ...

class LeaseAcquireRequest(_message.Message):
    __slots__ = ("identity", "path", "ttl_ms", "if_id")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    ttl_ms: int
    if_id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., if_id: _Optional[int] = ...) -> None: ...

class LeaseAcquireResponse(_message.Message):
    __slots__ = ("token",)
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    token: int
    def __init__(self, token: _Optional[int] = ...) -> None: ...

class LeaseRenewRequest(_message.Message):
    __slots__ = ("identity", "path", "token", "ttl_ms", "if_id", "id")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    token: int
    ttl_ms: int
    if_id: int
    id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., token: _Optional[int] = ..., ttl_ms: _Optional[int] = ..., if_id: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class LeaseRenewResponse(_message.Message):
    __slots__ = ("path",)
    PATH_FIELD_NUMBER: _ClassVar[int]
    path: str
    def __init__(self, path: _Optional[str] = ...) -> None: ...

class LeaseReleaseRequest(_message.Message):
    __slots__ = ("identity", "path", "token", "if_id", "id")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    token: int
    if_id: int
    id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., token: _Optional[int] = ..., if_id: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class LeaseReleaseResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class QuotaSetRequest(_message.Message):
    __slots__ = ("identity", "path", "names", "bytes", "if_id")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    IF_ID_FIELD_NUMBER: _ClassVar[int]
    identity: Identity
    path: str
    names: int
    bytes: int
    if_id: int
    def __init__(self, identity: _Optional[_Union[Identity, _Mapping]] = ..., path: _Optional[str] = ..., names: _Optional[int] = ..., bytes: _Optional[int] = ..., if_id: _Optional[int] = ...) -> None: ...

class QuotaSetResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class QuotaGetRequest(_message.Message):
    __slots__ = ("path",)
    PATH_FIELD_NUMBER: _ClassVar[int]
    path: str
    def __init__(self, path: _Optional[str] = ...) -> None: ...

class QuotaGetResponse(_message.Message):
    __slots__ = ("names", "bytes", "used_names", "used_bytes")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    USED_NAMES_FIELD_NUMBER: _ClassVar[int]
    USED_BYTES_FIELD_NUMBER: _ClassVar[int]
    names: int
    bytes: int
    used_names: int
    used_bytes: int
    def __init__(self, names: _Optional[int] = ..., bytes: _Optional[int] = ..., used_names: _Optional[int] = ..., used_bytes: _Optional[int] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ("path", "after")
    PATH_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    path: str
    after: int
    def __init__(self, path: _Optional[str] = ..., after: _Optional[int] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ("changes", "position", "waiting")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    WAITING_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    position: int
    waiting: bool
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., position: _Optional[int] = ..., waiting: _Optional[bool] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("position", "op", "path", "to", "id", "version", "size", "mode", "owner", "token", "names", "bytes", "created", "written", "steps", "parents", "keep_s")
    class Op(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        OP_UNSPECIFIED: _ClassVar[Change.Op]
        OP_MKDIR: _ClassVar[Change.Op]
        OP_CREATE: _ClassVar[Change.Op]
        OP_SET_ATTR: _ClassVar[Change.Op]
        OP_DELETE: _ClassVar[Change.Op]
        OP_RENAME: _ClassVar[Change.Op]
        OP_LEASE_ACQUIRE: _ClassVar[Change.Op]
        OP_LEASE_RENEW: _ClassVar[Change.Op]
        OP_LEASE_RELEASE: _ClassVar[Change.Op]
        OP_QUOTA_SET: _ClassVar[Change.Op]
        OP_IMPORT: _ClassVar[Change.Op]
        OP_SYMLINK: _ClassVar[Change.Op]
        OP_TXN: _ClassVar[Change.Op]
        OP_EXCHANGE: _ClassVar[Change.Op]
        OP_DELETE_ALL: _ClassVar[Change.Op]
        OP_MKDIR_ALL: _ClassVar[Change.Op]
        OP_TRASH_SET: _ClassVar[Change.Op]
        OP_UNDELETE: _ClassVar[Change.Op]
    OP_UNSPECIFIED: Change.Op
    OP_MKDIR: Change.Op
    OP_CREATE: Change.Op
    OP_SET_ATTR: Change.Op
    OP_DELETE: Change.Op
    OP_RENAME: Change.Op
    OP_LEASE_ACQUIRE: Change.Op
    OP_LEASE_RENEW: Change.Op
    OP_LEASE_RELEASE: Change.Op
    OP_QUOTA_SET: Change.Op
    OP_IMPORT: Change.Op
    OP_SYMLINK: Change.Op
    OP_TXN: Change.Op
    OP_EXCHANGE: Change.Op
    OP_DELETE_ALL: Change.Op
    OP_MKDIR_ALL: Change.Op
    OP_TRASH_SET: Change.Op
    OP_UNDELETE: Change.Op
    POSITION_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    CREATED_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    PARENTS_FIELD_NUMBER: _ClassVar[int]
    KEEP_S_FIELD_NUMBER: _ClassVar[int]
    position: int
    op: Change.Op
    path: str
    to: str
    id: int
    version: int
    size: int
    mode: int
    owner: int
    token: int
    names: int
    bytes: int
    created: int
    written: Written
    steps: _containers.RepeatedCompositeFieldContainer[Change]
    parents: int
    keep_s: int
    def __init__(self, position: _Optional[int] = ..., op: _Optional[_Union[Change.Op, str]] = ..., path: _Optional[str] = ..., to: _Optional[str] = ..., id: _Optional[int] = ..., version: _Optional[int] = ..., size: _Optional[int] = ..., mode: _Optional[int] = ..., owner: _Optional[int] = ..., token: _Optional[int] = ..., names: _Optional[int] = ..., bytes: _Optional[int] = ..., created: _Optional[int] = ..., written: _Optional[_Union[Written, _Mapping]] = ..., steps: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., parents: _Optional[int] = ..., keep_s: _Optional[int] = ...) -> None: ...

class Written(_message.Message):
    __slots__ = ("group", "mtime_ms", "data", "xattrs", "remove_xattrs", "entry", "exchanged", "dropped_id")
    class XattrsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MTIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    XATTRS_FIELD_NUMBER: _ClassVar[int]
    REMOVE_XATTRS_FIELD_NUMBER: _ClassVar[int]
    ENTRY_FIELD_NUMBER: _ClassVar[int]
    EXCHANGED_FIELD_NUMBER: _ClassVar[int]
    DROPPED_ID_FIELD_NUMBER: _ClassVar[int]
    group: int
    mtime_ms: int
    data: bytes
    xattrs: _containers.ScalarMap[str, bytes]
    remove_xattrs: _containers.RepeatedScalarFieldContainer[str]
    entry: Attributes
    exchanged: Attributes
    dropped_id: int
    def __init__(self, group: _Optional[int] = ..., mtime_ms: _Optional[int] = ..., data: _Optional[bytes] = ..., xattrs: _Optional[_Mapping[str, bytes]] = ..., remove_xattrs: _Optional[_Iterable[str]] = ..., entry: _Optional[_Union[Attributes, _Mapping]] = ..., exchanged: _Optional[_Union[Attributes, _Mapping]] = ..., dropped_id: _Optional[int] = ...) -> None: ...
