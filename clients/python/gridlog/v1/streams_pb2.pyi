from gridlog.v1 import namespace_pb2 as _namespace_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppendRequest(_message.Message):
    __slots__ = ("identity", "stream", "records", "if_end")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    IF_END_FIELD_NUMBER: _ClassVar[int]
    identity: _namespace_pb2.Identity
    stream: str
    records: _containers.RepeatedScalarFieldContainer[bytes]
    if_end: int
    def __init__(self, identity: _Optional[_Union[_namespace_pb2.Identity, _Mapping]] = ..., stream: _Optional[str] = ..., records: _Optional[_Iterable[bytes]] = ..., if_end: _Optional[int] = ...) -> None: ...

class AppendResponse(_message.Message):
    __slots__ = ("first",)
    FIRST_FIELD_NUMBER: _ClassVar[int]
    first: int
    def __init__(self, first: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("stream", "position", "wait", "last_delete", "max_bytes")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    LAST_DELETE_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    stream: str
    position: int
    wait: bool
    last_delete: int
    max_bytes: int
    def __init__(self, stream: _Optional[str] = ..., position: _Optional[int] = ..., wait: _Optional[bool] = ..., last_delete: _Optional[int] = ..., max_bytes: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("first", "records", "end", "last_delete")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LAST_DELETE_FIELD_NUMBER: _ClassVar[int]
    first: int
    records: _containers.RepeatedScalarFieldContainer[bytes]
    end: int
    last_delete: int
    def __init__(self, first: _Optional[int] = ..., records: _Optional[_Iterable[bytes]] = ..., end: _Optional[int] = ..., last_delete: _Optional[int] = ...) -> None: ...

class TrimRequest(_message.Message):
    __slots__ = ("identity", "stream", "before")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    identity: _namespace_pb2.Identity
    stream: str
    before: int
    def __init__(self, identity: _Optional[_Union[_namespace_pb2.Identity, _Mapping]] = ..., stream: _Optional[str] = ..., before: _Optional[int] = ...) -> None: ...

class RetainRequest(_message.Message):
    __slots__ = ("identity", "stream", "max_bytes", "trim_when_full")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    TRIM_WHEN_FULL_FIELD_NUMBER: _ClassVar[int]
    identity: _namespace_pb2.Identity
    stream: str
    max_bytes: int
    trim_when_full: bool
    def __init__(self, identity: _Optional[_Union[_namespace_pb2.Identity, _Mapping]] = ..., stream: _Optional[str] = ..., max_bytes: _Optional[int] = ..., trim_when_full: _Optional[bool] = ...) -> None: ...

class InfoRequest(_message.Message):
    __slots__ = ("stream",)
    STREAM_FIELD_NUMBER: _ClassVar[int]
    stream: str
    def __init__(self, stream: _Optional[str] = ...) -> None: ...

class DeleteStreamRequest(_message.Message):
    __slots__ = ("identity", "stream", "if_end")
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    IF_END_FIELD_NUMBER: _ClassVar[int]
    identity: _namespace_pb2.Identity
    stream: str
    if_end: int
    def __init__(self, identity: _Optional[_Union[_namespace_pb2.Identity, _Mapping]] = ..., stream: _Optional[str] = ..., if_end: _Optional[int] = ...) -> None: ...

class DeleteStreamResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListStreamsRequest(_message.Message):
    __slots__ = ("stream", "page")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    stream: str
    page: bytes
    def __init__(self, stream: _Optional[str] = ..., page: _Optional[bytes] = ...) -> None: ...

class ListStreamsResponse(_message.Message):
    __slots__ = ("streams", "next_page")
    class StreamsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: StreamInfo
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[StreamInfo, _Mapping]] = ...) -> None: ...
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    streams: _containers.MessageMap[str, StreamInfo]
    next_page: bytes
    def __init__(self, streams: _Optional[_Mapping[str, StreamInfo]] = ..., next_page: _Optional[bytes] = ...) -> None: ...

class StreamInfo(_message.Message):
    __slots__ = ("first", "end", "bytes", "max_bytes", "trim_when_full")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    TRIM_WHEN_FULL_FIELD_NUMBER: _ClassVar[int]
    first: int
    end: int
    bytes: int
    max_bytes: int
    trim_when_full: bool
    def __init__(self, first: _Optional[int] = ..., end: _Optional[int] = ..., bytes: _Optional[int] = ..., max_bytes: _Optional[int] = ..., trim_when_full: _Optional[bool] = ...) -> None: ...
