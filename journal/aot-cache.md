# An AOT cache
