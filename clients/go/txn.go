package gridlog

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"gridlog/pb"
)

// A Txn collects up to 64 writes and checks in one volume, for [Client.Commit]. Each is judged against
// the state before them all, and none may name a path at or below one that another changes.
// Its methods take the arguments of the client's, and copy them.
type Txn struct {
	ops []*pb.TxnOp
	// err is that of the first step that could not be built.
	err error
}

// A StepError says which step of a transaction failed. The transaction has changed nothing.
type StepError struct {
	// Index counts from 0.
	Index int
	Err   error
}

func (e *StepError) Error() string { return fmt.Sprintf("step %d: %v", e.Index, e.Err) }
func (e *StepError) Unwrap() error { return e.Err }

// Check requires an entry at path that meets the conditions. With a token, that lease must be alive.
func (t *Txn) Check(path string, only If) *Txn {
	q := &pb.Check{Path: path, IfId: given(only.ID), IfVersion: given(only.Version), Token: given(only.Token)}
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Check{Check: q}}, nil)
}

// CheckAbsent requires that nothing is at path.
func (t *Txn) CheckAbsent(path string) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Check{Check: &pb.Check{Path: path, Absent: true}}}, nil)
}

// Mkdir adds a step that makes a directory.
func (t *Txn) Mkdir(path string, a Attrs) *Txn {
	q, err := mkdirRequest(path, a, false)
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Mkdir{Mkdir: q}}, err)
}

// Create adds a step that makes a file.
func (t *Txn) Create(path string, a Attrs) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Create{Create: createRequest(path, a)}}, nil)
}

// Symlink adds a step that makes a symbolic link.
func (t *Txn) Symlink(path, target string, a Attrs) *Txn {
	q, err := symlinkRequest(path, target, a)
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Symlink{Symlink: q}}, err)
}

// SetAttr adds a step that sets attributes.
func (t *Txn) SetAttr(path string, a Attrs, only If) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_SetAttr{SetAttr: setAttrRequest(path, a, only)}}, nil)
}

// Delete adds a step that removes a file, a link or an empty directory.
func (t *Txn) Delete(path string, only If) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Delete{Delete: deleteRequest(path, only, false)}}, nil)
}

// DeleteAll adds a step that removes an entry with all that is below it.
func (t *Txn) DeleteAll(path string, only If) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Delete{Delete: deleteRequest(path, only, true)}}, nil)
}

// Rename adds a step that renames or exchanges.
func (t *Txn) Rename(from, to string, o RenameOptions) *Txn {
	return t.add(&pb.TxnOp{Op: &pb.TxnOp_Rename{Rename: renameRequest(from, to, o)}}, nil)
}

func (t *Txn) add(op *pb.TxnOp, err error) *Txn {
	if t.err == nil && err != nil {
		t.err = &StepError{Index: len(t.ops), Err: err}
	}
	t.ops = append(t.ops, proto.CloneOf(op))
	return t
}

// Commit carries out all the steps at one position, and returns the result of each. If a step fails,
// none takes effect, and the error is a [StepError].
func (c *Client) Commit(ctx context.Context, t *Txn) ([]*pb.TxnResult, error) {
	if t.err != nil {
		return nil, t.err
	}
	// The copy gets the tokens of the leases that are held now.
	q, it := proto.CloneOf(&pb.TxnRequest{Ops: t.ops}), new(change)
	for _, op := range q.Ops {
		it.withDelete(op.GetDelete()).withRename(op.GetRename())
	}
	var answer *pb.TxnResponse
	err := c.changing(ctx, it, func() (err error) {
		answer, err = write(ctx, c, pb.NamespaceClient.Txn, q, &q.Identity)
		if failure := answer.GetFailure(); failure != nil {
			return &StepError{Index: int(failure.Index), Err: Code(failure.Error).because(failure.Message)}
		}
		return err
	})
	return answer.GetResults(), err
}
