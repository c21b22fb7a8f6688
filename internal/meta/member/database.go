package member

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// verifyDatabase reads every key of the etcd database at path, and returns errDamaged if the file is
// missing or its structure is invalid. etcd and bbolt's own check read the file in other goroutines,
// where a panic or a memory fault would end the process at every attempt to recover.
func verifyDatabase(path string) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		errno, isSystemError := errors.AsType[syscall.Errno](err)
		if err != nil && !errors.Is(err, bolterrors.ErrTimeout) && (!isSystemError || errno == syscall.ENOENT) {
			err = fmt.Errorf("%w: read %s: %w", errDamaged, path, err)
		}
	}()
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return errors.New("the file is empty")
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	return database.View(func(transaction *bbolt.Tx) error { return transaction.ForEach(verifyBucket) })
}

func verifyBucket(name []byte, bucket *bbolt.Bucket) error {
	var previousKey []byte
	cursor := bucket.Cursor()
	return bucket.ForEach(func(key, _ []byte) error {
		if foundKey, _ := cursor.Seek(key); !bytes.Equal(foundKey, key) || bytes.Compare(previousKey, key) >= 0 {
			return fmt.Errorf("key %.64q of bucket %.64q is out of order", key, name)
		}
		previousKey = key
		return nil
	})
}
