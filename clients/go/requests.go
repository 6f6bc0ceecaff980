package gridlog

import "gridlog/pb"

// The requests for the writes that may stand alone or be steps of a transaction.

func mkdirRequest(path string, a Attrs, parents bool) (*pb.MkdirRequest, error) {
	if a.Size != nil {
		return nil, ErrInvalid.because("a directory has no size")
	}
	return &pb.MkdirRequest{
		Path: path, Parents: parents, Mode: a.Mode, Owner: a.Owner,
		Group: a.Group, MtimeMs: a.MtimeMs, Data: a.Data, Xattrs: a.Xattrs,
	}, nil
}

func createRequest(path string, a Attrs) *pb.CreateRequest {
	return &pb.CreateRequest{
		Path: path, Size: a.Size, Mode: a.Mode, Owner: a.Owner,
		Group: a.Group, MtimeMs: a.MtimeMs, Data: a.Data, Xattrs: a.Xattrs,
	}
}

func symlinkRequest(path, target string, a Attrs) (*pb.SymlinkRequest, error) {
	if a.Size != nil || a.Data != nil {
		return nil, ErrInvalid.because("a link has no size or data of its own")
	}
	return &pb.SymlinkRequest{
		Path: path, Target: target, Mode: a.Mode, Owner: a.Owner,
		Group: a.Group, MtimeMs: a.MtimeMs, Xattrs: a.Xattrs,
	}, nil
}

func setAttrRequest(path string, a Attrs, only If) *pb.SetAttrRequest {
	return &pb.SetAttrRequest{
		Path: path, Size: a.Size, Mode: a.Mode, Owner: a.Owner,
		Group: a.Group, MtimeMs: a.MtimeMs, Data: a.Data, Xattrs: a.Xattrs, RemoveXattrs: a.RemoveXattrs,
		Id: following(only.Follow), IfId: given(only.ID), IfVersion: given(only.Version), Token: given(only.Token),
	}
}

func deleteRequest(path string, only If, recursive bool) *pb.DeleteRequest {
	return &pb.DeleteRequest{
		Path: path, Recursive: recursive, BreakLeases: only.BreakLeases,
		IfId: given(only.ID), IfVersion: given(only.Version), Token: given(only.Token),
	}
}

func renameRequest(from, to string, o RenameOptions) *pb.RenameRequest {
	return &pb.RenameRequest{
		Path: from, To: to, Replace: o.Replace, Exchange: o.Exchange,
		IfId: given(o.IfID), IfVersion: given(o.IfVersion), Token: given(o.Token),
		ToIfId: given(o.ToIfID), ToIfVersion: given(o.ToIfVersion), ToToken: given(o.ToToken),
	}
}

// following gives the id with which a write reaches whichever file has its token.
func following(follow bool) *uint64 {
	if !follow {
		return nil
	}
	return new(uint64)
}
