package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// readJSON reads a body that is one JSON object. It refuses what encoding/json would drop or alter in silence: an
// unknown key, a key that comes twice, and text that is not UTF-8.
func readJSON(r *http.Request, into any) error {
	body, err := readBody(r)
	if err != nil {
		return err
	}
	// Decoding comes before checkKeys, because it bounds how deeply the values are nested.
	decoder := json.NewDecoder(bytes.NewReader(body))
	switch err := decoder.Decode(into); {
	case err != nil:
		return rpc.Errorf(rpc.Invalid, "the body must be one JSON object: %.200v", err)
	case decoder.InputOffset() < int64(len(body)):
		return rpc.Errorf(rpc.Invalid, "the body must be one JSON object: more follows the first value")
	case body[0] != '{' || !utf8.Valid(body):
		return rpc.Errorf(rpc.Invalid, "the body must be one JSON object, in UTF-8")
	}
	decoder = json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	return invalid(checkKeys(decoder, reflect.TypeOf(into)))
}

// refuseBody is for a call that takes no body. It lets pass the empty values that some clients send for none.
func refuseBody(r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, smallFormBytes))
	if err == nil && (len(body) == smallFormBytes || !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body)))) {
		return rpc.Errorf(rpc.Invalid, "this call takes no body")
	}
	return invalid(err)
}

func readBody(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(r.Body)
	if large, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, rpc.Errorf(rpc.Invalid, "the body must be one JSON object of at most %d MB", large.Limit>>20)
	}
	return bytes.TrimSpace(body), invalid(err)
}

var anyType = reflect.TypeFor[any]()

// checkKeys reads the next value, which is decoded into a t, and checks the keys of all the objects in it.
func checkKeys(decoder *json.Decoder, t reflect.Type) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	opening, err := decoder.Token()
	if _, nested := opening.(json.Delim); !nested {
		return err
	}
	seen := map[string]bool{}
	for decoder.More() {
		member := elementOf(t)
		if opening == json.Delim('{') {
			if member, err = readKey(decoder, t, seen); err != nil {
				return err
			}
		}
		if err := checkKeys(decoder, member); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

func elementOf(t reflect.Type) reflect.Type {
	if kind := t.Kind(); kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map {
		return t.Elem()
	}
	return anyType
}

// readKey reads the next key of an object that is decoded into a t, and returns the type of its value.
func readKey(decoder *json.Decoder, t reflect.Type, seen map[string]bool) (reflect.Type, error) {
	token, err := decoder.Token()
	if err != nil {
		return nil, err
	}
	key, member := fmt.Sprint(token), elementOf(t)
	if t.Kind() == reflect.Struct && !reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		keys, types := membersOf(t)
		i := slices.IndexFunc(keys, func(known string) bool { return strings.EqualFold(known, key) })
		if i < 0 {
			return nil, fmt.Errorf("the body has the unknown field %.*q%s That object takes %s", shownNameBytes, key, suggest(key, keys), strings.Join(keys, ", "))
		}
		key, member = keys[i], types[i]
	}
	if seen[key] {
		return nil, errors.New(givenTwice(fmt.Sprintf("the key %.*q", shownNameBytes, key)))
	}
	seen[key] = true
	return member, nil
}

// membersOf returns the JSON keys of a struct, and the types of their values.
func membersOf(t reflect.Type) (keys []string, types []reflect.Type) {
	for field := range t.Fields() {
		switch key, _, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case field.Anonymous && key == "" && field.Type.Kind() == reflect.Struct:
			inner, innerTypes := membersOf(field.Type)
			keys, types = append(keys, inner...), append(types, innerTypes...)
		case field.IsExported() && key != "-":
			keys, types = append(keys, cmp.Or(key, field.Name)), append(types, field.Type)
		}
	}
	return keys, types
}
