package api

import "net/http"

// NewBadRequestError returns the error for a request that repeating cannot fix.
func NewBadRequestError(cause error) error {
	return &Error{StatusCode: http.StatusBadRequest, Message: cause.Error()}
}

// NewNotFoundError returns the error for a resource that does not exist.
func NewNotFoundError(cause error) error {
	return &Error{StatusCode: http.StatusNotFound, Message: cause.Error()}
}
