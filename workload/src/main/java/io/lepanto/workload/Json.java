package io.lepanto.workload;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** JSON files with snake-case keys. */
public final class Json {
  private static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .disableHtmlEscaping()
          .setPrettyPrinting()
          .create();

  private Json() {}

  public static void writeFile(Path file, Object value) throws IOException {
    Files.writeString(file, GSON.toJson(value) + "\n");
  }

  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    try {
      T value = GSON.fromJson(Files.readString(file), type);
      if (value == null) {
        throw new IOException("file %s is empty".formatted(file));
      }
      return value;
    } catch (JsonParseException error) {
      throw new IOException("file %s is invalid: %s".formatted(file, error.getMessage()), error);
    }
  }
}
